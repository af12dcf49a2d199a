# An image for kinmul's workers, heads and coordinators, and for kuberay.yaml. In the repository's root:
#   docker build --file deploy/Dockerfile --tag kinmul .
FROM python:3.11-bookworm AS build
COPY pyproject.toml README.md requirements.txt /source/
COPY src /source/src
RUN pip wheel --no-deps --wheel-dir /source/dist /source

FROM python:3.11-slim-bookworm
# Not into a virtual environment, since KubeRay may start `ray` from a login shell, which resets PATH.
RUN --mount=from=build,source=/source,target=/source \
    pip install --no-cache-dir --constraint /source/requirements.txt "$(echo /source/dist/*.whl)[server]"
RUN useradd --uid 1000 --create-home kinmul
USER 1000
WORKDIR /home/kinmul
CMD ["kinmul", "--help"]
