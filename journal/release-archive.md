# One archive for control rooms with no network

## The problem

The manual told a site with no compiler to build a wheel elsewhere. In a network namespace with only loopback, that wheel stops at
`No matching distribution found for aiohttp`. With its dependencies carried over by hand, the ledger then tries to download etcd.
The service files and the manual were only in the checkout. A bare Debian also has no pip, and no `ensurepip` to get one.

## Options

| Option | Verdict |
|---|---|
| **A tar file of wheels, with a shell installer** | Chosen. It is 216 MB, and needs only Python and coreutils. Each wheel is as its makers published it, so a site can scan it. |
| A Debian or RPM package | Not built. It would take one for each distribution, and a package manager replaces the old release where an upgrade needs both. |
| A container image | Not built. It needs an engine on every machine, and the service files already confine the nodes. |
| A copy of Python in the archive | Not built. The site's own updates would then no longer reach its TLS library. |
| A finished virtual environment | Not built. It holds absolute paths, and the builder's own Python. |
| Wheels for Python 3.11 to 3.13 in one archive | Not built. Most of the 177 MB of wheels are for one version, so it would be nearly three times the size. |

## Decisions

- **The installer never changes which release runs.** If it moved the link, any restart afterwards would upgrade a machine out of turn. It prints the command instead. The link is made only on a first install.
- **pip runs from its own wheel,** in an environment made `--without-pip`.
- **`--no-deps`, with our own pins.** `hat-drivers` asks for an older aiohttp than the one that the tests run, so a resolver would refuse the set. A test holds the archive's pins to the tests' own.
- **An etcd on `PATH` still comes before the archive's.** A site that has installed a later 3.5 keeps it.
- **The glibc that it needs is read from the programs,** and not assumed. The first archive needed 2.35, for one call of `hypot`, and that would have shut out Red Hat Enterprise Linux 9. `cabs` does the same work with an old symbol. Debian's etcd then sets the limit, at 2.34.
- **The download uses the pinned pip.** The one that comes with Python 3.11.7 took 18 s, and the pinned one 6 s. It runs while the C modules compile.

## What was run

Each cluster ran in a network namespace with only loopback, outside the checkout, and with no compiler on `PATH`.

| From | Installing needed | Result |
|---|---|---|
| The archive, for Python 3.11, 3.12 and 3.13 | Nothing | Each published three modes within 24 s. A test repeats this for one Python. |
| The archive, in a bare Debian 12 with no GCC, pip, `ensurepip`, git or etcd | Nothing | The manual's steps for one server gave a healthy cluster, under the service's user. A test concentrator's mode of 0.5 Hz and 6% read as 0.50 Hz and 6.0%. The unit's command was started by hand, and not by systemd. |
| A wheel | Its dependencies, from an index or a folder, and an etcd | It published. |
| A git URL | The same, and also git, GCC and Python's headers | It published. Without GCC, the install stops with our advice. |

So only the archive needs neither a network nor a compiler. A git URL will always need a compiler, since the estimator's loops are in C.

Following the manual found one fault in it. It advised ten areas behind one concentrator, which `up` refuses until that host is in `trusted_sources`. The page now has that step.

Not run: any distribution other than Debian 12, and `swingwatch-areas.service` under systemd. [AD60](bugs/ad60-units-and-builds-never-run.md) has the runs on an emulated Arm processor.
