package lane

import _ "tidewater.example/megablock/internal/base/chance/chancetest"
