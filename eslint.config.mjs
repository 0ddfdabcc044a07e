// The one configuration for all JavaScript and TypeScript in the repository. `.ci/run lint` runs it.
import js from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

const page = ["internal/api/page/static/**"];

export default [
  // The last three are generated.
  { ignores: ["bin/", "clients/typescript/dist/", "clients/typescript/src/gen/", "internal/api/page/static/client.js"] },
  js.configs.recommended,
  ...typescript.configs.strict.map((config) => ({ ...config, files: ["**/*.ts"] })),
  { rules: { eqeqeq: ["error", "smart"], "no-var": "error", "prefer-const": ["error", { destructuring: "all" }] } },
  { ignores: page, languageOptions: { globals: globals.node } },
  { files: page, languageOptions: { globals: globals.browser } },
];
