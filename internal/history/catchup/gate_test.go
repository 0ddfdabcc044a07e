// The race detector makes this package's long scenes take ten times as long, so it runs only the short ones.
//
//gate:race -test.short

package catchup
