// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {PORT} from "./IPort.sol";

contract Toll {
    event Passed(bytes32 asset, uint256 toll);

    /// Keeps a hundredth of what the purse holds of an asset.
    function pass(bytes32 asset) external returns (uint256 toll) {
        toll = PORT.inPurse(asset) / 100;
        require(toll > 0, "too little to pass");
        PORT.take(asset, toll, address(this));
        emit Passed(asset, toll);
    }
}
