"""The HTTP API. docs/api.md and /openapi.json describe it."""
