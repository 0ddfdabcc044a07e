// The one configuration for all JavaScript in the repository. `.ci/run lint` runs it.
import js from "@eslint/js";
import globals from "globals";

const page = ["internal/api/page/static/**"];

export default [
  { ignores: ["bin/"] },
  js.configs.recommended,
  { rules: { eqeqeq: ["error", "smart"], "no-var": "error", "prefer-const": ["error", { destructuring: "all" }] } },
  { ignores: page, languageOptions: { globals: globals.node } },
  { files: page, languageOptions: { globals: globals.browser } },
];
