"""Emulated VMs in which the real dpkg installs the packages."""

import shutil

from image import PACKAGE_NAMES, STOCK_KERNEL, Image
from releases import RELEASES
from rig import LIBRARIES, WITH_BINDING, extract_packages, run

TOOLS = ("dpkg", "dpkg-deb", "dpkg-query", "dpkg-split", "dpkg-trigger", "deb-systemd-helper",
         "deb-systemd-invoke", "find", "perl", "sed", "sh", "tar", "xargs")
LIST_MODULES = "import cotime, sys; print(*(vars(each).get('__file__') for each in sys.modules.values()))"


def image_with_dpkg(folder, names, kernel=STOCK_KERNEL):
    image = Image(folder, packages=(), kernel=kernel)
    image.copy(*(f"usr/bin/{name}" for name in TOOLS),
               "sbin/ldconfig", "etc/ld.so.conf", "etc/ld.so.conf.d", "usr/share/dpkg",
               f"{LIBRARIES}/perl-base")
    image.write("var/lib/dpkg/status", "")
    if "python3-cotime" in names:
        files = run("/usr/bin/python3", "-c", LIST_MODULES, env=WITH_BINDING).stdout.split()
        image.copy("usr/bin/python3", *(file[1:].replace("encodings/__init__.py", "encodings")
                                        for file in files if file.startswith("/usr/lib/python3.")))
    for release, packages in RELEASES.items():
        # The libraries that apt would bring are those that the unpacked programs link to.
        unpacked = extract_packages(image.root / "usr/unpacked", *PACKAGE_NAMES, packages=packages)
        image.add_libraries()
        shutil.rmtree(unpacked)
        (image.root / release).mkdir()
        for name in names:
            shutil.copy(*packages.glob(f"{name}_*.deb"), image.root / release)
    (image.root / LIBRARIES / "libcotime.so.0").unlink(missing_ok=True)
    return image.pack()


def install(vm, release):
    """The shell gives dpkg no terminal and no input, so a question would fail it."""
    return vm.sh(f"/usr/bin/dpkg --force-depends --install /{release}/*.deb 2>&1")
