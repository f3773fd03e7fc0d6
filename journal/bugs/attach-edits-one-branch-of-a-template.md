# `attach` edits one branch of a template

**Found by** the tester of the operator's tools.

**How it showed.** A Jinja template was attached with exit code 0. VMs from its other branches did not start, or lacked `invtsc` or the device.

**Cause.** A template's lines are mere text to XML, and `attach` took the first element of each name.

**Fix.** It refuses if an element that it reads or adds to comes twice, or lies in a block, or if the domain's type is not a plain word. The message says to render first.
The first version knew only Jinja's `{% %}`, and the tester of the fix got past it with Terraform, Go and a Jinja comment.
Editing every branch would mean to evaluate the template. Refusing any element with text on both sides would refuse most templates that work.

**Test.** `test_a_template_is_refused_if_it_varies_what_attach_goes_by`, in tests/packaging/test_attach.py.
