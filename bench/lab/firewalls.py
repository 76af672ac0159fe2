"""Sites as separate institutions have them: the same private range at each, behind a firewall with one public address.

The rules are nftables', in the namespaces of the lab's own routers. Nothing comes in but answers, and calls to a port that
has been opened. A site cannot reach its own public address.
"""

import subprocess
from itertools import count
from typing import Any

from .build import tool
from .fleet import SITES
from .network import Sites, Unavailable

PRIVATE = "192.168.0.0/16"
PUBLIC = ("192.0.2.1", "198.51.100.1", "203.0.113.1")

# The emulator of the links knows a site by the second byte of an address, so on them the public ones are 10.SITE.0.1.
RULES = """
table ip wall {{
    chain arriving {{
        type nat hook prerouting priority dstnat;
        iifname != "wan0" dnat to ip daddr map {{ {others} }}
    }}
    chain passing {{
        type filter hook forward priority filter; policy drop;
        iifname != "wan0" oifname != "wan0" accept
        ct state invalid drop
        ct status dnat accept
    }}
    chain leaving {{
        type nat hook postrouting priority srcnat;
        oifname "wan0" snat to 10.{site}.0.1
    }}
}}
"""


class WalledSites(Sites):
    def __init__(self, *arguments: Any) -> None:
        if not tool("nft"):
            raise Unavailable("firewalls need nftables")
        super().__init__(*arguments)
        self._numbers = [count(10) for _ in range(SITES)]
        for site in range(SITES):
            others = ", ".join(f"{PUBLIC[other]} : 10.{other}.0.1" for other in range(SITES) if other != site)
            self._nft(site, RULES.format(site=site, others=others))

    def open_port(self, site: int, port: int, to: str) -> None:
        self._nft(site, f'add rule ip wall arriving iifname "wan0" tcp dport {port} dnat to {to}')

    def router(self, site: int) -> Any:
        return self._routers[site]

    def _place(self, site: int, number: int) -> tuple[str, str, str]:
        number = next(self._numbers[site])
        return f"192.168.{number // 250}.{number % 250 + 1}", PRIVATE, "default"

    def _nft(self, site: int, rules: str) -> None:
        with self._routers[site].entered():
            subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)
