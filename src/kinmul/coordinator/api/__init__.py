"""HTTP routes, authentication and the web page."""
