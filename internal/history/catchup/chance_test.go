package catchup

import _ "tidewater.example/megablock/internal/base/chance/chancetest"
