#!/usr/bin/env bash
# Makes a private CA, and a chain for 127.0.0.1 as long as a public one: four certificates, of about 4 kB in all.
# Usage: make_chain.sh FOLDER [rsa]. Then: holdfast trial FILE --certificate FOLDER/chain.pem
#   --private-key FOLDER/leaf.key --ca-file FOLDER/root.pem
set -euo pipefail
mkdir -p "$1"
cd "$1"

# NAME ISSUER FLAG...
issue() {
  local name=$1 issuer=()
  [[ -z $2 ]] || issuer=(-CA "$2.pem" -CAkey "$2.key")
  shift 2
  openssl req -x509 -noenc -days 30 -subj "/O=Holdfast trial/CN=$name" -keyout "$name.key" -out "$name.pem" \
    -addext "authorityInfoAccess=caIssuers;URI:http://$name.issuer.invalid/" \
    -addext "crlDistributionPoints=URI:http://$name.revoked.invalid/" "${issuer[@]}" "$@" 2>openssl.log
}

leaf_key=(-newkey ec -pkeyopt ec_paramgen_curve:P-256)
[[ ${2:-} != rsa ]] || leaf_key=(-newkey rsa:2048)
issue root "" -newkey rsa:4096
issue old-cross root -newkey rsa:2048
# Not P-384, which costs a relay no more, and which a swarm cannot check as fast as its many browsers would.
issue new-cross old-cross -newkey ec -pkeyopt ec_paramgen_curve:P-256
issue issuer new-cross -newkey rsa:2048
# The comment takes the room of two signed timestamps.
issue leaf issuer "${leaf_key[@]}" -addext basicConstraints=critical,CA:FALSE -addext subjectAltName=IP:127.0.0.1 \
  -addext "nsComment=$(printf '%0250d' 0)"
cat leaf.pem issuer.pem new-cross.pem old-cross.pem >chain.pem
