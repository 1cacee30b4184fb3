"""The C modules. Everything else about the package is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext
from setuptools.errors import CCompilerError, ExecError

NATIVE = Path("src/swingwatch/native")
ADVICE = (
    "swingwatch could not compile its C module. It needs GCC and Python's headers "
    "(on Debian: apt install gcc libc6-dev python3-dev), or a wheel from a machine that has them."
)


class BuildWithAdvice(build_ext):
    def run(self) -> None:
        try:
            super().run()
        except (CCompilerError, ExecError) as error:
            raise SystemExit(f"{error}\n{ADVICE}") from None


setup(
    ext_modules=[
        Extension(
            f"swingwatch.native.{name}",
            sources=[str(NATIVE / f"{name}.c"), str(NATIVE / "module.c")],
            define_macros=[("MODULE_NAME", f'"{name}"'), ("MODULE_INIT", f"PyInit_{name}")],
            depends=sorted(map(str, NATIVE.glob("*.h"))),
            libraries=["m"],
            py_limited_api=True,
            extra_compile_args=[
                *("-O3", "-Wall", "-Wextra", "-Wno-unused-parameter", "-fvisibility=hidden"),
                # Without these, each complex product is a library call and no loop is vectorised.
                *("-fcx-limited-range", "-fno-math-errno", "-fopenmp-simd", "-fno-wrapv"),
                "-fno-trapping-math",  # or no loop with a choice between two numbers is either
            ],
        )
        for name in sorted({path.stem for path in NATIVE.glob("*.c")} - {"module"})
    ],
    cmdclass={"build_ext": BuildWithAdvice},
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
