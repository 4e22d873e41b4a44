// Prints the address of one build of a conda-forge package, as conda's own client finds it.
// Usage: node locate.cjs NAME VERSION BUILD
globalThis.crypto ??= require("node:crypto").webcrypto; // Debian's Node 18 has no global one
const { simpleSolve } = require("@conda-org/rattler");

const [name, version, build] = process.argv.slice(2);
const platform = "linux-64";
// The solver must be told what the system provides.
const glibc = {
  packageName: "__glibc",
  version: process.report.getReport().header.glibcVersionRuntime,
  build: "0",
  buildNumber: 0n,
  filename: "glibc",
  url: "file:///glibc",
  subdir: platform,
  repoName: "system",
};
simpleSolve([`${name}==${version}=${build}`], ["conda-forge"], [platform], [glibc]).then((packages) =>
  console.log(packages.find((each) => each.packageName === name).url),
);
