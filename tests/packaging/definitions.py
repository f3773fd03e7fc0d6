"""What the tests of `cotime attach` share."""

from rig import SOURCE

TSC = ("--tsc-hz", 2_000_000_000)
QEMU = "{http://libvirt.org/schemas/domain/qemu/1.0}"
BEFORE_OLD = ("<domain type='kvm' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'><name>press</name>"
              "<memory unit='MiB'>128</memory><vcpu>4</vcpu><os><type>hvm</type></os>"
              "<cpu mode='host-passthrough'/><devices/></domain>")
# What each release made of that.
EARLIER = {file.stem.removeprefix("attached-by-"): file.read_text()
           for file in sorted(SOURCE.glob("tests/packaging/fixtures/attached-by-*.xml"))}
