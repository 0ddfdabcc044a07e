// No verdict here depends on how long a test waits for a core. The race detector would add nothing,
// since the simulation makes a build of its own.
//
//gate:class compute
//gate:race never

package simulation
