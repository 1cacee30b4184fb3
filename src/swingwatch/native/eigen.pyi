from swingwatch.arrays import Floats

def axes(matrix: Floats, values: Floats, /) -> int:
    """Turns a Gram matrix into its eigenvectors, one a row and in no order. 0 if it cannot."""
