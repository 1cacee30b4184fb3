"""What each mode's damping goes with."""

from swingwatch.gateway.api.routes import SHARING, Routes
from swingwatch.gateway.associations.found import Associations
from swingwatch.gateway.service import Gateway

routes = Routes()


@routes.add("/v1/associations", Associations, at_once=SHARING)
async def associations(gateway: Gateway) -> object:
    """For each mode, the terminals and SCADA values that its damping has followed in the last 30
    days. They are the areas' own word, and may not be causes. The answer may be an hour old."""
    return await gateway.associator.read()
