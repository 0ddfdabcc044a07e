package client

import _ "tidewater.example/megablock/internal/base/chance/chancetest"
