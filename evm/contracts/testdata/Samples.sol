// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ERC20, IERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {IPort, PORT} from "IPort.sol";

contract Token is ERC20 {
    constructor() ERC20("Deposit", "TD") { _mint(msg.sender, 1e30); }
}

/// Keeps one unit of every transfer.
contract FeeToken is Token {
    function _update(address from, address to, uint256 value) internal override {
        super._update(from, to, from == address(0) ? value : value - 1);
    }
}

interface Router {
    function swapExactTokensForTokens(uint256, uint256, address[] calldata, address, uint256) external returns (uint256[] memory);
}

contract Desk {
    event Noise(bytes32 word);

    /// Sells all of one asset in the purse on Uniswap, and puts back what that brings.
    function swap(Router router, bytes32 sold, bytes32 bought) external returns (uint256 out) {
        address[] memory path = new address[](2);
        (path[0], path[1]) = (PORT.tokenOf(sold), PORT.tokenOf(bought));
        uint256 amount = PORT.take(sold, type(uint256).max, address(this));
        IERC20(path[0]).approve(address(router), amount);
        out = router.swapExactTokensForTokens(amount, 0, path, address(this), block.timestamp)[1];
        PORT.give(bought, uint64(out));
    }

    /// Believes a price only from one call of the oracle.
    function priced(bytes32 call) external view returns (uint256 price, address actor) {
        IPort.Fed memory f = PORT.fed(0);
        require(f.application == "oracle" && f.call == call && f.index == 0, "not the oracle's price");
        return (f.value, f.actor);
    }

    function grab(bytes32 asset) external { PORT.take(asset, type(uint256).max, address(this)); }

    function grabAndFail(bytes32 asset) external {
        PORT.take(asset, type(uint256).max, address(this));
        revert();
    }

    /// Three takes that must fail, and leave the purse as it was.
    function misuse(bytes32 asset, Desk other) external returns (bool a, bool b, bool c) {
        (a,) = address(this).call(abi.encodeCall(this.grabAndFail, asset));
        (b,) = address(PORT).staticcall{gas: 20000}(abi.encodeCall(PORT.take, (asset, 1, address(this))));
        (c,) = address(other).call(abi.encodeCall(this.grab, asset));
    }

    function noise(uint256 logs) external {
        for (uint256 i; i < logs; i++) emit Noise(keccak256(abi.encode(i)));
    }

    function burn(uint256 gas) external view {
        uint256 start = gasleft();
        while (start - gasleft() < gas) {}
    }

    /// These two return whether they had the gas to do their work. They do not fail without it.
    function tryBurn(uint256 gas) external view returns (bool) {
        try this.burn(gas) { return true; } catch { return false; }
    }

    function burnIfAble(uint256 gas) external view returns (bool able) {
        if (able = gasleft() > gas) this.burn(1000);
    }

    function demand(uint256 gas) external view returns (bool) {
        require(gasleft() > gas, "too little gas");
        return true;
    }

    function recover(uint256 times) external pure returns (address last) {
        for (uint256 i; i < times; i++) last = ecrecover(0, 0, 0, 0);
    }
}
