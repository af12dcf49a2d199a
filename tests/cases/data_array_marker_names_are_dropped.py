"""Expected (P2, P21; N92): two DataArrays with the same markers in different orders, named by a coordinate `rsid` or `marker`, are
put into one order or refused. Happens: unless most names look like rs numbers (here Axiom's AX-...), the names are thrown away and
the columns are paired by position. `control` calls the coordinate `variant_id`. Exits 1 if it shows, 0 if not, 2 if the set-up fails."""

import sys

import numpy as np
import rig
import xarray as xr

import kinmul


def main():
    draw = np.random.default_rng(0)
    g, order = draw.integers(0, 3, (6, 40)), draw.permutation(40)
    names, wrong = np.array([f"AX-{11086525 + n}" for n in range(40)]), 0
    with rig.Cluster("--workers", 2) as k:
        for called in ["variant_id"] if "control" in sys.argv else ["rsid", "marker", "snp_id"]:
            a = xr.DataArray(g, {called: ("variant", names)}, ("sample", "variant"))
            try:
                table = kinmul.multiply(a, a.isel(variant=order), client=k.admin)
            except kinmul.Refused as error:
                print(called, "refused:", error)
                continue
            print(called, bad := int((table[:] != g @ g.T).sum()), "of 36 entries are wrong")
            wrong += bad
    return int(wrong > 0)


try:
    code = main()
except Exception as error:
    print("set-up failed:", repr(error))
    code = 2
sys.exit(code)
