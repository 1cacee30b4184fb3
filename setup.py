"""The C module. Everything else about the package is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

NATIVE = Path("src/swingwatch/modal/native")

setup(
    ext_modules=[
        Extension(
            "swingwatch.modal._ringdown",
            sources=sorted(map(str, NATIVE.glob("*.c"))),
            depends=sorted(map(str, NATIVE.glob("*.h"))),
            py_limited_api=True,
            extra_compile_args=[
                *("-O3", "-Wall", "-Wextra", "-Wno-unused-parameter", "-fvisibility=hidden"),
                # Without these, each complex product is a library call and no loop is vectorised.
                *("-fcx-limited-range", "-fno-math-errno", "-fopenmp-simd", "-fno-wrapv"),
            ],
        )
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
