// Command gen writes the assembly of package vector into the current directory. Run it by "go generate" there.
package main

import (
	"log"
	"os"

	"tidewater.example/megablock/internal/lane/signature/vector/internal/gen/asm"
	"tidewater.example/megablock/internal/lane/signature/vector/internal/gen/avx2"
	"tidewater.example/megablock/internal/lane/signature/vector/internal/gen/ifma"
)

func main() {
	for name, text := range files() {
		if err := os.WriteFile(name, text, 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

// files returns the text of each generated file, by its name.
func files() map[string][]byte {
	return map[string][]byte{"ifma_amd64.s": asm.Render(ifma.Write), "avx2_amd64.s": asm.Render(avx2.Write)}
}
