package scenes

import _ "tidewater.example/megablock/internal/base/chance/chancetest"
