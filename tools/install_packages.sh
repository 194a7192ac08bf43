#!/bin/bash
# install_packages.sh LIST... installs what is missing of packages/LIST.txt. It needs root, or sudo,
# only if something is.
set -euo pipefail
self=$(readlink -f "$0")
cd "$(dirname "$self")/.."

# Debian starts a daemon as it installs it. We run private ones, and want none of the system's.
declare -A SERVICES=([etcd-server]=etcd [munge]=munge [slurmctld]=slurmctld [slurmd]=slurmd
  [gridengine-master]=gridengine-master [gridengine-exec]=gridengine-exec [exim4-base]=exim4)
POLICY=/usr/sbin/policy-rc.d

is_installed() { [[ $(dpkg-query -W -f '${db:Status-Status}\n' "$1" 2>/dev/null) =~ (^|$'\n')installed ]]; }

fail() {
  echo "$1" >&2
  exit 1
}

if ! command -v apt-get >/dev/null; then
  echo "This is not Debian, so nothing is installed. packages/ lists what is needed." >&2
  exit 0
fi

missing=()
for list in "$@"; do
  while read -r package; do
    [[ $package == *:* && ${package#*:} != "$(dpkg --print-architecture)" ]] && continue
    [[ -z $package ]] || is_installed "$package" || missing+=("$package")
  done <"packages/$list.txt"
done
((${#missing[@]} > 0)) || exit 0

if ((EUID != 0)); then
  advice="Ask an administrator to run: apt-get install --no-install-recommends ${missing[*]}"
  command -v sudo >/dev/null || fail "Packages are missing, and there is no sudo. $advice"
  echo "Using sudo to install ${#missing[@]} missing packages."
  [[ -t 0 ]] && sudo=(sudo) || sudo=(sudo --non-interactive)
  "${sudo[@]}" --preserve-env=http_proxy,https_proxy,no_proxy "$self" "$@" ||
    fail "The packages were not installed. $advice"
  exit 0
fi

new_services=()
for package in "${!SERVICES[@]}"; do
  is_installed "$package" || new_services+=("${SERVICES[$package]}")
done

if [[ ! -e $POLICY ]]; then
  trap 'rm -f "$POLICY"' EXIT
  printf '#!/bin/sh\nexit 101\n' >"$POLICY"
  chmod +x "$POLICY"
fi

echo "Installing with apt-get: ${missing[*]}"
apt=(apt-get -qq -o DPkg::Lock::Timeout=300 -o Acquire::Retries=3)
"${apt[@]}" update </dev/null || echo "The package lists could not be updated; trying the old ones."
DEBIAN_FRONTEND=noninteractive "${apt[@]}" install --yes --no-install-recommends "${missing[@]}" \
  </dev/null >/dev/null

# Nor should they start at the next boot. Either tool may be absent, and so may the service.
for service in "${new_services[@]}"; do
  systemctl disable "$service" &>/dev/null || update-rc.d "$service" disable &>/dev/null || true
done
