// Package scenes has only tests. In each, a node must catch up in time beside thin links, distant peers or faulty ones.
//
// They run in fake time, and know the node only as [feed.Catchup] and by its calls on a [mesh.Network].
// So they outlast any change in how it chooses whom to ask. Only heightOf and its neighbours know the messages.
package scenes
