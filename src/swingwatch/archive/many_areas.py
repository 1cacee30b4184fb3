"""Several areas' files in turn, and then a list that says which are whole."""

from collections.abc import AsyncGenerator, Iterable
from contextlib import aclosing

import msgspec
from msgspec import Struct

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import MissingSpans, Unreadable
from swingwatch.archive.export import Format, NoSamples, named_pieces
from swingwatch.archive.remarks import Remarks
from swingwatch.phasor.export import Piece
from swingwatch.phasor.readers.scratch import Scratch


class Ending(Struct):
    """It follows an area's last piece."""

    problem: str | None
    remarks: list[str]


async def files_of(
    archive: Archive,
    area: int,
    from_s: float,
    to_s: float,
    kind: Format = "c37",
    scratch: Scratch | None = None,
) -> AsyncGenerator[Piece | Ending]:
    remarks, problem = Remarks(), None
    runs = archive.replay(area, from_s, to_s, remarks=remarks)
    try:
        async with aclosing(named_pieces(archive, area, runs, kind, scratch)) as pieces:
            async for piece in pieces:
                yield piece
    except MissingSpans as missing:
        problem = str(missing)
    except NoSamples:
        pass
    yield Ending(problem, remarks.lines())


async def with_list(
    areas: Iterable[tuple[int, AsyncGenerator[Piece | Ending]]],
) -> AsyncGenerator[Piece]:
    """One area's loss does not keep back the others. Raises NoSamples if there is nothing."""
    listed: list[dict[str, object]] = []
    for area, results in areas:
        names, ending = dict[str, None](), Ending(None, [])
        try:
            async with aclosing(results):
                async for result in results:
                    if isinstance(result, Ending):
                        ending = result
                    else:
                        names[result[0]] = None
                        yield result
        except Unreadable as error:
            ending.problem = str(error)
        if ending.problem:
            yield f"area-{area}.partial.txt", f"{ending.problem}\n".encode()
        listed.append({"area": area, "files": list(names)} | msgspec.structs.asdict(ending))
    if not any(each["files"] or each["problem"] for each in listed):
        raise NoSamples("the stores have no samples for that span")
    yield "replay.json", msgspec.json.format(msgspec.json.encode({"areas": listed}))
