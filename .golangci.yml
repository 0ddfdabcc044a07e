version: "2"

linters:
  default: none
  enable:
    - depguard
    - errorlint
    - govet
    - ineffassign
    - staticcheck
    - unused
  settings:
    staticcheck:
      dot-import-whitelist: [tidewater.example/megablock/e2e/harness]
    depguard:
      # The boundaries between the folders that docs/design/architecture.md lists.
      rules:
        wiring:
          files: ["!**/cmd/**", "!**/e2e/**", "!**/internal/node/**", "!$test"]
          deny:
            - {pkg: tidewater.example/megablock/internal/node$, desc: only commands wire a node}
            - {pkg: tidewater.example/megablock/cmd, desc: commands are not libraries}
        errors-are-handled:
          files: ["!**/*test/**", "!**/e2e/**", "!$test"]
          deny:
            - {pkg: tidewater.example/megablock/internal/base/must, desc: only tests may panic on an error}
        node-knows-no-application:
          files: ["**/internal/**", "!**/cmd/**", "!**/apps/**", "!**/internal/node/testnet/**", "!$test"]
          deny:
            - {pkg: tidewater.example/megablock/apps, desc: the node knows nothing of any particular application}
        applications:
          files: ["**/apps/**", "!$test"]
          deny:
            - {pkg: tidewater.example/megablock/internal, desc: applications are written on appkit alone}
        below-the-api:
          files:
            - "**/internal/consensus/**"
            - "**/internal/execute/**"
            - "**/internal/history/**"
            - "**/internal/lane/**"
            - "**/internal/api/standing/**"
            - "!$test"
          deny:
            - {pkg: tidewater.example/megablock/internal/api$, desc: the API sits above the core}
            - {pkg: tidewater.example/megablock/internal/node/config, desc: take the values that you need as options}
            - {pkg: tidewater.example/megablock/client, desc: the client sits above the core}
        replica-knows-no-executor:
          files: ["**/internal/execute/replica/**"]
          deny:
            - {pkg: tidewater.example/megablock/internal/execute$, desc: a replica sees the executor through its own interfaces}
        live-blocks-bypass-catch-up:
          files: ["**/internal/execute/**", "!$test"]
          deny:
            - {pkg: tidewater.example/megablock/internal/history/catchup, desc: the executor turns to catch-up through an interface}
            - {pkg: tidewater.example/megablock/internal/consensus/engine$, desc: engine/contract is all that the executor needs}
        history-and-catch-up-know-no-executor:
          files: ["**/internal/history/**", "!$test"]
          deny:
            - {pkg: tidewater.example/megablock/internal/execute$, desc: what they share with the executor is in order}
        pure:
          files: ["**/internal/rules/**", "**/internal/consensus/budget/**", "**/internal/consensus/tendermint/**", "**/internal/consensus/rejoin/**", "**/internal/consensus/power/**", "**/internal/consensus/engine/rotation/**", "**/format/**", "!$test"]
          deny:
            - {pkg: tidewater.example/megablock/internal/execute, desc: pure packages sit below the shell}
            - {pkg: tidewater.example/megablock/internal/mesh, desc: pure packages do no I/O}
            - {pkg: os$, desc: pure packages do no I/O}
            - {pkg: net$, desc: pure packages do no I/O}
            - {pkg: math/rand, desc: results must be the same on every validator}
        independent-checker:
          files: ["**/cmd/trial/internal/model/**", "**/cmd/trial/internal/check/**"]
          deny:
            - {pkg: tidewater.example/megablock/app, desc: the model shares no code with the applications or the kit}
        independent-verifier:
          files: ["**/cmd/trial/internal/model/**", "**/cmd/trial/internal/check/**", "!$test"]
          deny:
            - {pkg: tidewater.example/megablock/internal, desc: the checker shares no code with the node}
            - {pkg: tidewater.example/megablock/client, desc: the checker shares no code with the client}
        engine-is-hidden:
          files: ["!**/internal/consensus/**", "!**/internal/app/abci/**", "!**/cmd/trial/**", "!**/e2e/**", "!$test"]
          deny:
            - {pkg: github.com/cometbft/cometbft/consensus, desc: only the engine knows CometBFT}
            - {pkg: github.com/cometbft/cometbft/node, desc: only the engine knows CometBFT}
            - {pkg: github.com/cometbft/cometbft/p2p, desc: only the engine knows CometBFT}

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
