from swingwatch.protocol.revisions import Revisions


def revising(roster, records):
    """A new leader's revisions, once it has read these from the ledger."""
    revisions = Revisions(roster)
    revisions.read(records)
    return revisions
