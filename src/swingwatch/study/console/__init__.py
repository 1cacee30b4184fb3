"""`console STUDY`: a gateway's console and routes, with a study in place of the cluster."""
