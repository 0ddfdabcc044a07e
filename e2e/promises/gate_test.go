// The promises must hold on a new network, and on one that has reached its layout by amendments.
//
//gate:run
//gate:run -amended
//gate:race

package promises
